import { expect, test } from "vitest";
import { ReplyTag } from "../../src/laptop/protocol/reply";
import { RequestTag } from "../../src/laptop/protocol/request";
import { LaptopFixture } from "./support/laptop-fixture";
import { Machine } from "./support/machine";

const HEARTBEAT_MILLIS = 100;

test.each([0, 1, 50, 99])(
  "a tab that stands still for 4 s, from %i ms after a heartbeat, does not blame its node",
  async (sinceHeartbeatMillis) => {
    const fixture = new LaptopFixture();
    const { story } = await (await fixture.tab(new Machine(undefined, "a1"))).open("budget");
    const node = fixture.last;
    node.welcome();
    node.say(ReplyTag.LIVE, 1, 0);
    const passWithHeartbeats = (millis: number) => {
      for (let passed = 0; passed < millis; passed += HEARTBEAT_MILLIS) {
        node.answerPing();
        fixture.passWithHealthyOthers(HEARTBEAT_MILLIS);
      }
      node.answerPing();
    };
    passWithHeartbeats(1_000);
    fixture.passWithHealthyOthers(sinceHeartbeatMillis);

    fixture.freeze(4_000);
    // The tab's overdue timers run before it reads what the node has sent meanwhile.
    fixture.passWithHealthyOthers(5);
    passWithHeartbeats(1_000);

    const opens = fixture.openCalls.reduce((sum, call) => sum + call.count(RequestTag.OPEN), 0);
    expect({ isLeft: node.isClosed, opens, live: story.live }).toEqual({
      isLeft: false,
      opens: 1,
      live: true,
    });
  },
);
