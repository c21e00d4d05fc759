# The package did not start under the development server of Vite 7

- **Found by** the clients tester: "cannot load its script".
- **Cause:** the dependency optimizer moves `index.js` away from `worker.js`.
- **Fix:** under the export conditions `browser` and `development`, the entry is a one-line `.jsx` file, which the optimizer leaves alone.
- **Test:** web/test/package.test.js checks that entry. No test runs Vite; the tester's script does.
