import { expect, test } from "vitest";
import { Recovery } from "../../src/laptop/recovery/recovery";
import { Remakes } from "../../src/laptop/recovery/remakes";
import { Author, Replica } from "../../src/text";
import { knownBug } from "../known-bug";

const authorOf = (user: string, nonce: number) => Author.of(user, String(nonce).padStart(16, "0"));
const editsOf = (replica: Replica) => replica.history.lacking(() => 0, Infinity);

function backup(): Replica {
  const replica = new Replica();
  replica.insert(authorOf("robot", 1), 0, "[]", 0);
  return replica;
}

/** Ana has two laptops, and Ben one. */
function newDesk() {
  let cluster = backup();
  const laptops = ["ana", "ben", "ana"].map((user, index) => {
    const replica = backup();
    const laptop = {
      read() {
        for (const edit of editsOf(cluster)) replica.apply(edit);
        return laptop;
      },
      type(at: number, letter: string) {
        replica.insert(authorOf(user, index + 1), at, letter, 0);
        laptop.send();
      },
      send() {
        for (const edit of editsOf(replica)) if (edit.author.user === user) cluster.apply(edit);
      },
      /** Catches up, and recovers or mends. What that makes is not yet sent. */
      look(hasOffered = false): void {
        laptop.read();
        const { history } = replica;
        const lacked = [...history.version()]
          .map(([author]) => [author, cluster.history.count(author)] as const)
          .filter(([author, count]) => count < history.count(author));
        const isRemade = new Remakes(history).speakOf(new Map(lacked), history);
        const lost = lacked.filter(([author]) => isRemade || author.user !== user);
        if (isRemade || lost.length === 0 || hasOffered) {
          new Recovery(replica, new Map(lost), user);
          return;
        }
        // It waits for colleagues first, and meanwhile sends what it can.
        laptop.send();
        laptop.look(true);
      },
    };
    return laptop;
  });
  type Laptop = (typeof laptops)[number];
  const [ana, ben, anasOther] = laptops as [Laptop, Laptop, Laptop];
  const restore = () => {
    cluster = backup();
  };
  const settle = () => {
    for (let round = 0; round < 5; round++) {
      for (const laptop of laptops) {
        laptop.look();
        laptop.send();
      }
    }
    return cluster.text();
  };
  return { ana, ben, anasOther, restore, settle };
}

knownBug("words that were typed unaware of each other keep their order", /'\[cba\]'/, () => {
  const { ana, ben, restore, settle } = newDesk();
  ben.read().type(1, "a");
  ana.read().type(1, "b");
  ben.type(1, "c");
  restore();

  expect(settle()).toBe("[bca]");
});

test("a laptop that had only the earlier words does not spoil the order", () => {
  const { ben, anasOther, restore, settle } = newDesk();
  ben.read().type(1, "a");
  anasOther.read().type(2, "b");
  ben.read().type(2, "c");
  ben.type(2, "d");
  restore();

  anasOther.look();
  ben.look();
  ben.send();

  expect(settle()).toBe("[adcb]");
});

knownBug("a restore in the middle of a crossing forgets no order", /'\[cbad\]'/, () => {
  const { ana, ben, anasOther, restore, settle } = newDesk();
  anasOther.read().type(1, "a");
  ben.read().type(1, "b");
  ben.type(1, "c");
  ana.read().type(3, "d");
  restore();

  ben.look();
  anasOther.look();
  for (const laptop of [ben, ana, anasOther]) laptop.send();
  ana.look();
  restore();
  ben.look();

  expect(settle()).toBe("[cbda]");
});
