package dev.wayline.server.connection;

import java.lang.reflect.*;
import java.util.*;

/** Trial only. */
@SuppressWarnings("all")
public final class Probe {
  static final long[][] SUMS = new long[8][2];
  public static long sink;
  static long printNanos;

  public static void record(int index, long startNanos) {
    long now = System.nanoTime();
    SUMS[index][0] += Math.min(now - startNanos, 150_000);
    SUMS[index][1]++;
    if (now - printNanos > 20_000_000_000L) {
      printNanos = now;
      StringBuilder s = new StringBuilder("PROBE");
      for (long[] sum : SUMS) {
        s.append(" ").append(sum[0] / Math.max(1, sum[1]));
        sum[0] = sum[1] = 0;
      }
      System.out.println(s + " objects " + count);
    }
  }

  static int count;

  public static void touch(Object[] objects) {
    int n = 0;
    for (Object o : objects) {
      n += o.getClass() == String.class ? 1 : 0;
    }
    if (n > 1000) sink++;
  }

  static final String SHARED = ".*(EventLoop|Gateway|ConnectionManager|Context$|Allocator|Metrics|GrpcApi|Tls$|MemoryPool$|NettyLoop|ServerSocket|TenantUsage|Logger|EpollIoHandler$|PhasedIo|Lambda|Timer$|Hpack|Certificate|Principal|Operation$|Headers|Descriptor$X|Builder|ByteBuf|Session|Address|Settings|Resumption|TaskRunner|TasksRunner|ClientRequest|Cancellable|Engine.?Map|Promise|Future|NativeArrays|Exception).*";
  static final ClassValue<Field[]> FIELDS = new ClassValue<>() {
    protected Field[] computeValue(Class<?> c) {
      String n = c.getName();
      boolean own = n.startsWith("io.netty") || n.startsWith("dev.wayline.server") || n.contains("Reservation") || n.contains("SendDelay");
      if (!own || (n.matches(SHARED) && !n.contains("ChannelHandlerContext") && !n.contains("Pipeline$") && !n.contains("RecvByte"))) return null;
      List<Field> fields = new ArrayList<>();
      for (Class<?> k = c; k != null && !k.getName().startsWith("java"); k = k.getSuperclass())
        for (Field f : k.getDeclaredFields())
          if (!Modifier.isStatic(f.getModifiers()) && !f.getType().isPrimitive() && f.trySetAccessible()) fields.add(f);
      return fields.toArray(Field[]::new);
    }
  };

  public static Object[] collect(Object root) {
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    List<Object> out = new ArrayList<>(List.of(root));
    seen.add(root);
    try {
      for (int i = 0; i < out.size() && out.size() < 300; i++) {
        Object o = out.get(i);
        List<Object> next = new ArrayList<>();
        if (o instanceof Object[] a) { if (a.length <= 8) next.addAll(Arrays.asList(a)); }
        else if (FIELDS.get(o.getClass()) != null) for (Field f : FIELDS.get(o.getClass())) next.add(f.get(o));
        for (Object c : next)
          if (c != null && !(c instanceof Enum) && (c instanceof Object[] || c instanceof ArrayDeque || c instanceof HashMap || FIELDS.get(c.getClass()) != null) && seen.add(c)) out.add(c);
      }
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
    if (count == 0) System.out.println("CLASSES " + out.stream().map(o -> o.getClass().getSimpleName()).toList());
    count = out.size();
    return out.toArray();
  }
}
