# The package did not start under the development server of Vite 7

- **Found by** the clients tester: "cannot load its script".
- **Cause:** the dependency optimizer moves `index.js` away from `worker.js`.
- **Fix:** under the export conditions `browser` and `development`, the entry is a one-line `.jsx` file, which the optimizer leaves alone.
- **Test:** web/test/package.test.js checks that entry. No test runs Vite; the tester's script does.

## Open: the `.jsx` entry does not load from an unbundled development server

- **Found by** the operator tester: `@web/dev-server` with `nodeResolve: { browser: true }` serves it as `text/jsx`, which Chromium refuses. `browser: false` works.
- **Cause:** no export condition is specific to Vite.
- **Tried:** the entry `./dist/index.js?development`. `@web/dev-server` then starts and Vite 7 leaves the file in place,
  but esbuild with `--conditions=development` cannot resolve the package, which is worse.
  The extensions `.JS`, `.MJS`, `.jsm` and `.es` fail likewise: esbuild has no loader for them.
- **Test:** "gives unbundled development servers an entry that they serve as JavaScript", marked `todo`.
