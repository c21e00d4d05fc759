// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

/// Holds public keys as its code, after a STOP instruction. Reading a key from code costs about 130 gas,
/// and from storage 16,800.
contract KeyTable {
    constructor(bytes memory keys) {
        bytes memory code = bytes.concat(hex"00", keys);
        assembly ("memory-safe") {
            return(add(code, 32), mload(code))
        }
    }
}
