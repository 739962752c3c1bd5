# A change of layout kept the key locks of a queue that was no longer ordered

- Date: 2027-01-09

A model found it as a tester. A `ConfigureQueue` that disabled `ordered_by_key` had committed only in the catalog when the servers stopped. After a conversion, a task stayed blocked behind its key's dead letter.

The conversion copies the catalog's entry into each partition, and a partition released its locks only when that entry changed. It now does so at each load too.

`RestoredQueueTest.conversionReleasesTheKeyLocksOfAQueueWhoseOrderOnlyTheCatalogHadDisabled` failed before.
