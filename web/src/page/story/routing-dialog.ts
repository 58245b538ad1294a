import { LANGUAGE_RULE, mayBeLanguage, type Story } from "../../laptop";
import { ask } from "../confirm-dialog";
import { openDialog } from "../dialog";
import { button, element, fill, say } from "../element";
import { FIELD_LABELS, ROUTING_FIELDS, subjectsOf } from "../fields";
import { quoted } from "../format";
import { offerKnownNames } from "../known-names";
import { claimUnseen } from "../review/review-annotations";
import { rangeOf } from "../review/steps";
import { fetchTopics, type Topic, topicOptions } from "../topics";

const EXAMPLES = { desk: "sport", assignee: "A user’s name", language: "en, or pt-BR" };

/** Shows whose work the story is, and opens the dialog that changes that. */
export function routingButton(story: Story, readOnly: boolean): HTMLElement {
  const control = button({ class: "tool" }, () => showRouting(story, readOnly));
  const show = () => {
    const values = ROUTING_FIELDS.map((name) => story.field(name) || (name === "desk" && "none"));
    say(control, `Desk: ${values.filter(Boolean).join(" · ")}`);
  };
  story.onFields(show);
  show();
  return control;
}

/** A value is set when it is finished, so no desk's list gets a story for half a name. */
function showRouting(story: Story, readOnly: boolean): void {
  const lines = ROUTING_FIELDS.map((name) => {
    const input = element("input", { dir: "auto", placeholder: EXAMPLES[name] });
    offerKnownNames(input, name);
    let shown = story.field(name);
    input.value = shown;
    const problem = element("span", { class: "warning", role: "alert", hidden: "" });
    const store = () => {
      const value = input.value.trim().toWellFormed();
      const isChanged = value !== shown.trim();
      problem.hidden = !isChanged || name !== "language" || mayBeLanguage(value);
      say(problem, problem.hidden ? "" : `${quoted(value)} was not set, because ${LANGUAGE_RULE}.`);
      if (!problem.hidden) return;
      // The box does not follow a colleague's change.
      const unshown =
        isChanged && story.field(name).trim() !== shown.trim() && story.fieldChange(name);
      if (unshown && unshown.value !== value)
        claimUnseen(story, [rangeOf(unshown.set)], 1, "too-soon");
      if (isChanged) story.setField(name, value);
      shown = value;
    };
    input.addEventListener("change", store);
    return {
      store,
      problem,
      label: element("label", { class: "reason" }, FIELD_LABELS[name], input),
    };
  });
  const subjects = element("div", { class: "subjects", role: "group", "aria-label": "Subjects" });
  const choice = element("select", {}, element("option", { value: "" }, "Choose…"));
  let topics: Topic[] = [];
  const showSubjects = () =>
    fill(
      subjects,
      ...subjectsOf(story).map((code) => {
        const name = topics.find((it) => it.code === code)?.name ?? code;
        const remove = () => story.setField(`subject:${code}`, "");
        return button({ class: "button", "aria-label": `Remove ${name}` }, remove, `${name} ×`);
      }),
    );
  const add = () => {
    if (choice.value) story.setField(`subject:${choice.value}`, "yes");
    choice.value = "";
  };
  const controls = element(
    "fieldset",
    { class: "routing-fields" },
    ...lines.flatMap(({ label, problem }) => [label, problem]),
    element("label", { class: "reason" }, "Subject", choice),
    button({ class: "button" }, add, "Add the subject"),
    subjects,
  );
  controls.disabled = readOnly;
  const stop = story.onFields(showSubjects);
  const done = button({ class: "button primary" }, () => dialog.close(), "Done");
  const form = element("form", {}, controls, element("div", { class: "dialog-actions" }, done));
  const dialog = openDialog("brief", "Desk and subjects", form);
  dialog.addEventListener("close", () => {
    stop();
    add();
    for (const { store, problem } of lines) {
      store();
      if (!problem.hidden) void ask("The language is unchanged", [problem.textContent], "Close");
    }
  });
  showSubjects();
  void fetchTopics().then((fetched) => {
    topics = fetched;
    choice.append(...topicOptions(topics));
    showSubjects();
  });
}
