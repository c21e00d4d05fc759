// Package release tests what a release ships besides its code: the archives, their docs and the npm package's version.
package release
