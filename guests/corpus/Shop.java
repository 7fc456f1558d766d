import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Shop REQUESTS: loads orders from standard input into H2, then serves them for ever. It prints a
 * line after that many requests. Each parses an order and renders a page; one in five also writes.
 */
public class Shop {
    private static final int THREADS = 3;
    private static final String[] PAGE_CACHE = new String[20_000];

    public static void main(String[] args) throws Exception {
        int orders = load();
        var served = new CountDownLatch(Integer.parseInt(args[0]));
        for (int i = 0; i < THREADS; i++) {
            new Thread(() -> serve(orders, served)).start();
        }
        served.await();
        System.out.println("warm");
    }

    private static Connection connect() throws SQLException {
        return DriverManager.getConnection("jdbc:h2:mem:shop;DB_CLOSE_DELAY=-1;LOCK_TIMEOUT=600000");
    }

    private static int load() throws IOException, SQLException {
        try (var database = connect()) {
            database.createStatement().execute("create table orders (id int primary key, seen bigint, doc varchar)");
            database.setAutoCommit(false);
            var insert = database.prepareStatement("insert into orders values (?, 0, ?)");
            var input = new BufferedReader(new InputStreamReader(System.in));
            int count = 0;
            for (String order; (order = input.readLine()) != null; ) {
                insert.setInt(1, count);
                insert.setString(2, order);
                insert.execute();
                if (++count % 1000 == 0) database.commit();
            }
            database.commit();
            return count;
        }
    }

    private static void serve(int orders, CountDownLatch served) {
        var random = ThreadLocalRandom.current();
        try (var database = connect()) {
            var select = database.prepareStatement("select doc from orders where id = ?");
            var update = database.prepareStatement("update orders set seen = ? where id = ?");
            while (true) {
                // Zipf's law, with the popular orders scattered by a prime.
                int id = (int) ((long) Math.pow(orders, random.nextDouble()) * 1_000_003 % orders);
                select.setInt(1, id);
                try (var row = select.executeQuery()) {
                    row.next();
                    PAGE_CACHE[id % PAGE_CACHE.length] = render(row.getString(1));
                }
                if (random.nextInt(5) == 0) {
                    update.setLong(1, System.currentTimeMillis());
                    update.setInt(2, id);
                    update.execute();
                }
                served.countDown();
            }
        } catch (SQLException error) {
            error.printStackTrace();
            System.exit(1);
        }
    }

    private static String render(String order) {
        var fields = new LinkedHashMap<String, String>();
        for (String field : order.replace("\"", "").split(",")) {
            String[] parts = field.split(":", 2);
            if (parts.length == 2) fields.merge(parts[0], parts[1], (old, more) -> old + ", " + more);
        }
        var page = new StringBuilder("<dl>");
        fields.forEach((name, value) -> page.append("<dt>" + name + "</dt><dd>" + value + "</dd>"));
        return page.append("</dl>").toString();
    }
}
