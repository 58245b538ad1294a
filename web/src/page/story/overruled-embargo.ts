import { isShortened, type Story } from "../../laptop";
import type { Notices } from "../notices";
import { had, stepOf } from "../review/steps";

/** A reporter who was offline may have shortened an embargo that they did not know of. That is saved, and never counts. */
export function reportOverruledEmbargo(user: string, story: Story, notices: Notices): void {
  let told: unknown;
  const check = () => {
    const { replica } = story;
    const own = replica.history.changesOf("embargo").findLast(({ author }) => author.user === user);
    const standing = own && own !== told && story.fieldChange("embargo");
    if (!standing || !isShortened(standing.value, own.value)) return;
    if (had(replica, standing.set, stepOf(replica, own.author, own.number))) return;
    told = own;
    const detail = "A later one is in force, and only an editor can shorten it.";
    notices.tell("overruled", "Your change to the embargo does not count.", detail);
  };
  story.onFields(check);
  check();
}
