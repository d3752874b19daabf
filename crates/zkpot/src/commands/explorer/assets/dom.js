// Builds elements. All text is inserted as text, never as markup.

export const getElement = (id) => document.getElementById(id);

export function createElement(name, properties, ...children) {
  const element = Object.assign(document.createElement(name), properties);
  element.append(...children);
  return element;
}

/** An amount in `content` can wrap only between its digit groups. */
export function createCell(content) {
  const [firstGroup, ...groups] = String(content).split(/(?<=,)/);
  return createElement("td", {}, firstGroup, ...groups.flatMap((group) => [createElement("wbr"), group]));
}

/** Leaves equal text untouched, which keeps a text selection and does not repeat an announcement. */
export function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}
