package org.quillhouse.node.signoff;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.quillhouse.node.signoff.item.SignOffKind;
import org.quillhouse.node.signoff.item.SignOffSummary;

class OutsidersViewTest {
  private final FakeWire wire = new FakeWire();

  @Test
  void anyNameOfAnItemThatIsOutStopsItAndNoneOfOneThatIsNot() {
    SignOffSummary out = wire.sign(wire.release("toll"));
    SignOffSummary update = wire.sign(wire.next(SignOffKind.UPDATE, out).until(FakeWire.EMBARGO));
    SignOffSummary secret = wire.sign(wire.release("toll").until(FakeWire.EMBARGO));
    var view = new OutsidersView(wire.signOffsOf("toll"), "olga");

    assertThat(view.mayStop(update.id(), false)).isTrue();
    assertThat(view.mayStop(out.uri(), false)).isTrue();
    assertThat(view.mayStop(secret.id(), true)).isFalse();
    assertThat(view.mayStop(secret.uri(), true)).isFalse();
  }
}
