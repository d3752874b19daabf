// Builds elements. All text is inserted as text, never as markup.

export const getElement = (id) => document.getElementById(id);

export function createElement(name, properties, ...children) {
  const element = Object.assign(document.createElement(name), properties);
  element.append(...children);
  return element;
}

export const createCell = (content) => createElement("td", {}, content);

/** Leaves equal text untouched, which keeps a text selection and does not repeat an announcement. */
export function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}
