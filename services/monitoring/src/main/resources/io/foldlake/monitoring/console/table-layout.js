// CSS cannot select by overflow, and the width of a table depends on its content.

/** In the order of decreasing width. */
const LAYOUT_CLASSES = ["compact", "stacked"];

/** Gives the table in `container` the widest layout that needs no horizontal scrolling. */
export function fitTable(container) {
  // A trial layout can be shorter, which would move the scroll positions.
  const [pageOffset, containerOffset] = [window.scrollY, container.scrollTop];
  container.classList.remove(...LAYOUT_CLASSES);
  for (const layout of LAYOUT_CLASSES) {
    if (container.scrollWidth > container.clientWidth) {
      container.classList.remove(...LAYOUT_CLASSES);
      container.classList.add(layout);
    }
  }
  container.scrollTop = containerOffset;
  if (window.scrollY !== pageOffset) {
    window.scrollTo({ top: pageOffset });
  }
}

window.addEventListener("resize", () => document.querySelectorAll(".scroll").forEach(fitTable));
