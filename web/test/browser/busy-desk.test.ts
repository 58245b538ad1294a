import { expect, test } from "vitest";
import { ReplyTag } from "../../src/laptop/protocol/reply";
import { Machine, savedText, tokenOf } from "./support/fixtures";

const BUSY_FOR_1500_MILLIS = Buffer.of(ReplyTag.BUSY, 0xdc, 0x0b);
const OFFER = 6;

test("a busy desk is named, gets few offers, and still saves every key", async () => {
  const machine = await Machine.start();
  // One browser cannot overload a node, so the test adds Busy to what the real node says.
  let offers = 0;
  await machine.context.routeWebSocket(/\/sync\//, (socket) => {
    const node = socket.connectToServer();
    socket.onMessage((message) => {
      if (message[0] === OFFER) {
        offers++;
        socket.send(BUSY_FOR_1500_MILLIS);
      }
      node.send(message);
    });
  });
  const ana = await machine.open(tokenOf("ana"));
  await ana.says("Nothing written");
  const words = "The minister has resigned tonight, after a week of denials.";

  await Promise.all([ana.type(words, 30), ana.says("Saving is delayed: the desk is busy")]);
  await ana.says("Saved");

  expect(await savedText()).toBe(words);
  expect(offers).toBeLessThan(words.length / 2);
});
