// Everything on the page is built here, from nodes, so that a string can only ever become text.

/** @typedef {Node | string} Child */

/**
 * @template {Element} T
 * @param {string} id
 * @param {new () => T} type
 * @returns {T}
 */
export function typedById(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) {
    throw new Error(`the page has no ${type.name} #${id}`);
  }
  return element;
}

/** @param {string} id */
export function byId(id) {
  return typedById(id, Element);
}

/**
 * @param {keyof HTMLElementTagNameMap} tag
 * @param {string} className
 * @param {...Child} children
 */
export function html(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * @param {keyof SVGElementTagNameMap} tag
 * @param {Record<string, string | number>} attributes
 * @param {...Child} children
 */
export function svg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, String(value)));
  element.append(...children);
  return element;
}

/**
 * Replaces only the children that differ, so that text can be selected and copied while the page is live.
 *
 * @param {Node} parent
 * @param {Child[]} children
 */
export function show(parent, children) {
  const old = [...parent.childNodes];
  children.forEach((child, index) => {
    const node = typeof child === "string" ? document.createTextNode(child) : child;
    if (index >= old.length) {
      parent.appendChild(node);
    } else if (node instanceof Element && node.cloneNode().isEqualNode(old[index].cloneNode())) {
      show(old[index], [...node.childNodes]);
    } else if (!node.isEqualNode(old[index])) {
      old[index].replaceWith(node);
    }
  });
  old.slice(children.length).forEach((node) => node.remove());
}
