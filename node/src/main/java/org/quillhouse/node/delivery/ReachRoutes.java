package org.quillhouse.node.delivery;

import java.util.List;
import java.util.TreeMap;
import org.quillhouse.node.http.ApiRequest;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.Feature;
import org.quillhouse.node.http.Route;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.signoff.FeedAfterRebuilds;
import org.quillhouse.node.signoff.customer.Customer;
import org.quillhouse.node.signoff.customer.Customers;
import org.quillhouse.node.signoff.customer.Reach;
import org.quillhouse.sync.DeskFields;
import org.quillhouse.sync.node.access.UserAction;

/// Tells an editor who is about to sign off how many customers have bought such an item. It names
/// none of them. If the records' homes are down, it goes by those that this node last stored.
public record ReachRoutes(Customers customers, FeedAfterRebuilds feeds) implements Feature {
  @Override
  public List<Route> routes() {
    return List.of(Route.get("/api/reach", UserAction.SIGN_OFF, this::reach));
  }

  private ApiResponse reach(ApiRequest request) throws InterruptedException, CoreBusyException {
    List<Customer.Purchase> purchases =
        customers.current(feeds.current().feed().statementsInReach()).byName().values().stream()
            .map(it -> it.terms().purchase())
            .toList();
    var fields = new TreeMap<String, String>();
    for (String name : List.of(DeskFields.DESK, DeskFields.LANGUAGE)) {
      request.query().getOrDefault(name, List.of()).forEach(value -> fields.put(name, value));
    }
    for (String code : request.query().getOrDefault("subject", List.of())) {
      fields.put(DeskFields.SUBJECT + code, code);
    }
    if (!purchases.isEmpty()) {
      customers.addNamesTo(fields);
    }
    return ApiResponse.json(Reach.of(purchases, fields));
  }
}
