// Element construction. Strings become text nodes and are never parsed as HTML.

/**
 * @template {Element} T
 * @param {T} element
 * @param {Record<string, string>} attributes
 * @param {Content[]} children
 */
function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  for (const child of children) if (child) element.append(child);
  return element;
}

/**
 * @param {string} tag
 * @param {Record<string, string>} attributes
 * @param {Content[]} children
 */
export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

/**
 * @param {string} tag
 * @param {Record<string, string>} attributes
 * @param {Content[]} children
 */
export function createSVGElement(tag, attributes, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/** @param {string} selector */
export function findElement(selector) {
  const element = document.querySelector(selector);
  if (!element) throw new Error(`no element matches selector ${selector}`);
  return element;
}

/**
 * Makes target equal to source, whose children it may take. It keeps the nodes
 * that match, so that a refresh preserves focus, selection, scrolling and typed text.
 * @param {ChildNode} target
 * @param {ChildNode} source
 */
export function patchNode(target, source) {
  if (target.isEqualNode(source)) return;
  if (!(target instanceof Element && source instanceof Element && target.tagName === source.tagName)) {
    target.replaceWith(source);
    return;
  }
  for (const name of target.getAttributeNames()) if (!source.hasAttribute(name)) target.removeAttribute(name);
  for (const { name, value } of source.attributes) if (target.getAttribute(name) !== value) target.setAttribute(name, value);
  const children = [...source.childNodes];
  while (target.childNodes.length > children.length) target.lastChild?.remove();
  for (const [index, child] of children.entries()) {
    const existing = target.childNodes[index];
    if (existing) patchNode(existing, child);
    else target.append(child);
  }
}

/**
 * Returns what a link or the button of an action does, or undefined for any other element.
 * @param {Element | null} element
 */
export function describeControl(element) {
  if (element instanceof HTMLAnchorElement) return element.href;
  return element instanceof HTMLElement && element.dataset.action
    ? `${element.dataset.action} ${element.dataset.target}`
    : undefined;
}

/**
 * Is patchNode, which can give a link or button another target. The keyboard focus follows the former target, or else is dropped.
 * @param {Element} target
 * @param {Element} source
 */
export function patchKeepingFocus(target, source) {
  const focused = document.activeElement;
  const description = describeControl(focused);
  patchNode(target, source);
  if (!(focused instanceof HTMLElement) || !description) return;
  if (focused.isConnected && describeControl(focused) === description) return;
  focused.blur();
  focusControl(target, description);
}

/**
 * Moves the keyboard focus to the control in container for which describeControl returns description, and reports whether there is one.
 * @param {Element} container
 * @param {string | undefined} description
 */
export function focusControl(container, description) {
  const controls = /** @type {HTMLElement[]} */ ([...container.querySelectorAll("a, [data-action]")]);
  const control = controls.find((candidate) => describeControl(candidate) === description);
  control?.focus({ preventScroll: true });
  return Boolean(control);
}
