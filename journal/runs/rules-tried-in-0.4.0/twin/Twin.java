import java.security.*;
/** While the file twin.flag exists, every author that a laptop draws is the same, as in a machine cloned with its memory. */
public class Twin extends Provider {
  public Twin() { super("Twin", "1", ""); put("SecureRandom.Twin", Spi.class.getName()); }
  public static class Spi extends SecureRandomSpi {
    final java.util.Random real = new java.util.Random();
    protected void engineSetSeed(byte[] s) {}
    protected byte[] engineGenerateSeed(int n) { byte[] b = new byte[n]; real.nextBytes(b); return b; }
    protected void engineNextBytes(byte[] b) {
      if (new java.io.File(System.getProperty("twin.flag")).exists() && StackWalker.getInstance().walk(s -> s.anyMatch(f -> f.getClassName().endsWith("CurrentAuthor")))) java.util.Arrays.fill(b, (byte) 7); else real.nextBytes(b);
    }
  }
}
