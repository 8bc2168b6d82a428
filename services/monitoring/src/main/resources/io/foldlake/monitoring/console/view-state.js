// Keeps the selections, filters and list lengths in the URL's fragment, and the focus in the
// history entry, so that a reload shows the same view.

const FOCUS_ATTRIBUTES = ["id", "href", "value"];

function createFragment(key, value) {
  const parameters = new URLSearchParams(location.hash.slice(1));
  if (value) {
    parameters.set(key, value);
  } else {
    parameters.delete(key);
  }
  return `#${parameters}`;
}

export function getViewValue(key) {
  return new URLSearchParams(location.hash.slice(1)).get(key);
}

/** Adds no history entry. An empty `value` removes the key. */
export function setViewValue(key, value) {
  history.replaceState(history.state, "", createFragment(key, value));
}

function saveFocus() {
  const element = document.activeElement;
  const section = element.closest("section");
  const name = FOCUS_ATTRIBUTES.find((attribute) => element.hasAttribute(attribute));
  const focusSelector =
    section && name && `#${section.id} [${name}="${CSS.escape(element.getAttribute(name))}"]`;
  history.replaceState({ focusSelector }, "");
}

/** Makes a link to `#key=value` keep the other keys, and records the focus. */
export function trackViewState() {
  document.addEventListener("click", (event) => {
    const link = event.target.closest('a[href^="#"]');
    if (link && !event.ctrlKey && !event.metaKey && !event.shiftKey) {
      event.preventDefault();
      const [entry] = new URLSearchParams(link.hash.slice(1));
      location.hash = createFragment(...entry);
      saveFocus();
    }
  });
  document.addEventListener("focusin", saveFocus);
}

export function restoreFocus() {
  if (history.state?.focusSelector && document.activeElement === document.body) {
    document.querySelector(history.state.focusSelector)?.focus();
  }
}
