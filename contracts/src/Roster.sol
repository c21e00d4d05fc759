// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {Bls12381} from "./Bls12381.sol";
import {KeyTable} from "./KeyTable.sol";

/// The voters of one epoch.
struct Roster {
    /// Those of the link that leads to the epoch. Both are 0 in the root epoch.
    bytes32 linkHash;
    uint64 firstHeight;
    /// The Keccak-256 hash of the approvals in each commitment of the epoch, with their count, or 0 in the root epoch.
    bytes32 approvalsHash;
    uint16 storageCount;
    uint16 relayCount;
    /// The keys of the storage nodes, then those of the relays.
    address[] keyTables;
    /// A KeyTable with the negated sum of all keys, followed by the ABI encoding of this struct.
    address negatedTotalTable;
}

library Rosters {
    error RosterMismatch();
    error MalformedCertificate();
    error TooFewSigners(uint256 signerCount, uint256 quorum);
    error InvalidSignature();

    /// The number of keys in each KeyTable except the last: as many as the code size limit admits.
    uint256 private constant KEYS_PER_TABLE = 95;
    bytes1 private constant CERTIFICATE_VERSION = 0x04;
    /// The offset of the signers in a certificate.
    uint256 private constant SIGNERS_OFFSET = 97;
    /// Maps 2^i mod 11 to i, for i below 8.
    bytes11 private constant BIT_INDEX_BY_RESIDUE = hex"ff_00_01_ff_02_04_ff_07_03_06_05";

    /// Checks that `roster` has `rosterHash`, and stores it as code. Returns the argument of `load`.
    function deploy(Roster memory roster, bytes32 rosterHash, bytes32 networkId, uint32 epoch) internal returns (address) {
        bytes32 hash = sha256(abi.encodePacked("dasnet/roster/v1", networkId, epoch, roster.storageCount, roster.relayCount));
        bytes memory total = new bytes(Bls12381.G2_SIZE);
        uint256 keyCount = uint256(roster.storageCount) + roster.relayCount;
        for (uint256 keyIndex = 0; keyIndex < keyCount; ++keyIndex) {
            bytes memory key = new bytes(Bls12381.G2_SIZE);
            addKey(key, roster.keyTables, keyIndex);
            addKey(total, roster.keyTables, keyIndex);
            hash = sha256(abi.encodePacked(hash, key));
        }
        // Further tables would make every commitment of the epoch cost more.
        uint256 tableCount = (keyCount + KEYS_PER_TABLE - 1) / KEYS_PER_TABLE;
        require(hash == rosterHash && roster.keyTables.length == tableCount, RosterMismatch());
        for (uint256 tableIndex = 0; tableIndex < tableCount; ++tableIndex) {
            // Code that starts with STOP cannot destroy itself and be replaced.
            require(roster.keyTables[tableIndex].code[0] == 0, RosterMismatch());
        }
        return address(new KeyTable(bytes.concat(Bls12381.negateG2(total), abi.encode(roster))));
    }

    function load(address table) internal view returns (Roster memory roster) {
        uint256 offset = 1 + Bls12381.G2_SIZE;
        bytes memory encoded = new bytes(table.code.length - offset);
        assembly ("memory-safe") {
            extcodecopy(table, add(encoded, 32), offset, mload(encoded))
        }
        roster = abi.decode(encoded, (Roster));
        roster.negatedTotalTable = table;
    }

    /// Reverts unless `certificate` holds the votes for `message` of two thirds of the storage nodes and, if `isJoint`, half of the relays.
    function verifyCertificate(Roster memory roster, bytes calldata certificate, bytes memory message, bool isJoint)
        internal
        view
    {
        (uint256 storageCount, uint256 relayCount) = (roster.storageCount, roster.relayCount);
        uint256 relayOffset = SIGNERS_OFFSET + (storageCount + 7) / 8;
        require(certificate.length == relayOffset + (isJoint ? (relayCount + 7) / 8 : 0), MalformedCertificate());
        require(certificate[0] == CERTIFICATE_VERSION, MalformedCertificate());
        // Most nodes sign, so the sum starts from the total and cancels the keys of the others.
        bytes memory negatedKey = new bytes(Bls12381.G2_SIZE);
        Bls12381.addG2FromCode(negatedKey, roster.negatedTotalTable, 1);
        bytes calldata signers = certificate[SIGNERS_OFFSET:relayOffset];
        checkQuorum(addAbsentKeys(negatedKey, roster.keyTables, signers, 0, storageCount), storageCount - (storageCount + 2) / 3);
        if (isJoint) {
            signers = certificate[relayOffset:];
            checkQuorum(addAbsentKeys(negatedKey, roster.keyTables, signers, storageCount, relayCount), (relayCount + 1) / 2);
        } else {
            for (uint256 index = 0; index < relayCount; ++index) {
                addKey(negatedKey, roster.keyTables, storageCount + index);
            }
        }
        require(Bls12381.verifySignature(message, certificate[1:SIGNERS_OFFSET], negatedKey), InvalidSignature());
    }

    function checkQuorum(uint256 signerCount, uint256 quorum) private pure {
        require(signerCount >= quorum, TooFewSigners(signerCount, quorum));
    }

    /// Adds to `sum` the key of each of a role's nodes that the bitmap `signers` omits, and returns the number of the others.
    function addAbsentKeys(
        bytes memory sum,
        address[] memory tables,
        bytes calldata signers,
        uint256 firstKeyIndex,
        uint256 nodeCount
    ) private view returns (uint256 signerCount) {
        signerCount = nodeCount;
        uint256 lastByteMask = 0xff >> (8 * signers.length - nodeCount);
        require(uint8(signers[signers.length - 1]) <= lastByteMask, MalformedCertificate());
        unchecked {
            for (uint256 offset = 0; offset < signers.length; ++offset) {
                uint256 absentBits = uint8(signers[offset]) ^ (offset + 1 < signers.length ? 0xff : lastByteMask);
                for (; absentBits != 0; absentBits &= absentBits - 1) {
                    uint256 bitIndex = uint8(BIT_INDEX_BY_RESIDUE[(absentBits & (0 - absentBits)) % 11]);
                    addKey(sum, tables, firstKeyIndex + 8 * offset + bitIndex);
                    --signerCount;
                }
            }
        }
    }

    function addKey(bytes memory sum, address[] memory tables, uint256 keyIndex) private view {
        unchecked {
            uint256 codeOffset = 1 + keyIndex % KEYS_PER_TABLE * Bls12381.G2_SIZE;
            Bls12381.addG2FromCode(sum, tables[keyIndex / KEYS_PER_TABLE], codeOffset);
        }
    }
}
