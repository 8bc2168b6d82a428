// Carries the text selection across an update, which can change its text nodes and move their rows.

const TOKEN_PATTERN = /\d+(?:[.,]\d+)*|\p{L}+|./gsu;

/** Returns the words, numbers and other characters of the longest common subsequence of two texts. */
function findCommonTokens(oldText, newText) {
  const [oldTokens, newTokens] = [oldText, newText].map((text) => [
    ...text.matchAll(TOKEN_PATTERN),
  ]);
  // The common length in characters of the tokens from each pair of indexes on.
  const lengths = Array.from(
    { length: oldTokens.length + 1 },
    () => new Uint32Array(newTokens.length + 1),
  );
  for (let oldIndex = oldTokens.length - 1; oldIndex >= 0; oldIndex--) {
    const [token] = oldTokens[oldIndex];
    for (let newIndex = newTokens.length - 1; newIndex >= 0; newIndex--) {
      lengths[oldIndex][newIndex] =
        token === newTokens[newIndex][0]
          ? lengths[oldIndex + 1][newIndex + 1] + token.length
          : Math.max(lengths[oldIndex + 1][newIndex], lengths[oldIndex][newIndex + 1]);
    }
  }
  const matches = [];
  for (let oldIndex = 0, newIndex = 0; lengths[oldIndex][newIndex] > 0;) {
    const [token] = oldTokens[oldIndex];
    if (token === newTokens[newIndex][0]) {
      matches.push({
        oldOffset: oldTokens[oldIndex++].index,
        newOffset: newTokens[newIndex++].index,
        length: token.length,
      });
    } else if (lengths[oldIndex + 1][newIndex] === lengths[oldIndex][newIndex]) {
      oldIndex++;
    } else {
      newIndex++;
    }
  }
  return matches;
}

/** Returns a boundary's node and new offset. A partly selected token that changed is selected whole. */
function mapBoundary({ node, offset, text, isStart }) {
  if (node.nodeType !== Node.TEXT_NODE) {
    return [node, Math.min(offset, node.childNodes.length)];
  }
  if (text === node.data) {
    return [node, offset];
  }
  const matches = findCommonTokens(text, node.data);
  if (isStart) {
    const match = matches.findLast(({ oldOffset }) => oldOffset <= offset);
    return [node, match ? match.newOffset + Math.min(offset - match.oldOffset, match.length) : 0];
  }
  const match = matches.find(({ oldOffset, length }) => oldOffset + length >= offset);
  return [node, match ? match.newOffset + Math.max(offset - match.oldOffset, 0) : node.length];
}

/** Returns a function that restores the current selection, if `container` still has both its ends. */
export function saveSelection(container) {
  const selection = getSelection();
  if (selection.isCollapsed) {
    return () => {};
  }
  const { anchorNode, anchorOffset, focusNode, focusOffset } = selection;
  const range = selection.getRangeAt(0);
  const isForward = range.startContainer === anchorNode && range.startOffset === anchorOffset;
  const boundaries = [
    { node: anchorNode, offset: anchorOffset, text: anchorNode.nodeValue, isStart: isForward },
    { node: focusNode, offset: focusOffset, text: focusNode.nodeValue, isStart: !isForward },
  ];
  return () => {
    if (boundaries.every(({ node }) => container.contains(node))) {
      selection.setBaseAndExtent(...boundaries.flatMap(mapBoundary));
    }
  };
}
