import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Barcodes.java READS SEED: counts reads by barcode, in a map that all threads share. */
public class Barcodes {
  static final int BARCODES = 2_400_000;
  static final int BATCHES = 64;

  static String barcode(int rank) {
    return Long.toHexString(rank * 0x9E3779B97F4A7C15L);
  }

  public static void main(String[] arguments) throws Exception {
    int reads = Integer.parseInt(arguments[0]);
    long seed = Long.parseLong(arguments[1]);
    var counts = new ConcurrentHashMap<String, AtomicLong>(BARCODES);
    IntStream.range(0, BARCODES).parallel().forEach(n -> counts.put(barcode(n), new AtomicLong()));
    IntStream.range(0, BATCHES).parallel().forEach(batch -> {
      var random = new SplittableRandom(seed * BATCHES + batch);
      for (int read = 0; read < reads / BATCHES; read++) {
        long rank = (long) Math.pow(BARCODES, random.nextDouble()); // Zipf's law.
        counts.get(barcode((int) (rank * 1_000_003 % BARCODES))).incrementAndGet();
      }
    });
    long answer = IntStream.range(0, BARCODES).parallel()
        .mapToLong(n -> counts.get(barcode(n)).get() * (n + 1)).sum();
    Files.writeString(Path.of("answer"), answer + "\n");
  }
}
