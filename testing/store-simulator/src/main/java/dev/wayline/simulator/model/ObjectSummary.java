package dev.wayline.simulator.model;

/** One entry of a listing. */
public record ObjectSummary(String name, int size, String tag, long modifiedMillis) {}
