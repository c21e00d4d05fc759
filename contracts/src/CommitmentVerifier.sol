// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {Bls12381} from "./Bls12381.sol";
import {KeyTable} from "./KeyTable.sol";

struct CertifiedHeader {
    bytes32 headerHash;
    uint32 epoch;
    uint64 height;
    uint32 blockLength;
    bytes32 rowRoot;
    bytes32 columnRoot;
    /// 0 for a raw block and in a header of version 1, and 1 for blobs.
    uint8 payloadFormat;
}

/// Verifies dasnet's Alt-DA commitments against the roster of one epoch. It has no owner and no mutable state.
/// docs/formats/settlement.md specifies the commitment and the roster hash.
contract CommitmentVerifier {
    error RosterMismatch();
    error MalformedCommitment();
    error WrongNetwork(bytes32 networkId);
    error WrongEpoch(uint32 epoch);
    error WrongLink(bytes32 linkHash);
    error TooFewSigners(uint256 signerCount, uint256 quorum);
    error InvalidSignature();

    /// The number of keys in each KeyTable except the last: as many as the code size limit admits.
    uint256 private constant KEYS_PER_TABLE = 95;
    /// The type, layer and version bytes of the commitment.
    bytes3 private constant PREFIX = 0x016402;
    bytes1 private constant CERTIFICATE_VERSION = 0x04;
    uint256 private constant HEADER_OFFSET = 3;
    /// The sizes of a header of version 1 and of version 2, without the producer's signature.
    uint256 private constant HEADER_V1_SIZE = 113;
    uint256 private constant HEADER_V2_SIZE = 172;
    /// The offset of the signers in a certificate.
    uint256 private constant SIGNERS_OFFSET = 97;
    uint256 private constant MAX_BLOCK_LENGTH = 32 << 20;
    /// Maps 2^i mod 11 to i, for i below 8.
    bytes11 private constant BIT_INDEX_BY_RESIDUE = hex"ff_00_01_ff_02_04_ff_07_03_06_05";

    /// Identifies all that this contract trusts. Compare it with the output of `dasnet network export-roster`.
    bytes32 public immutable rosterHash;
    bytes32 public immutable networkId;
    uint32 public immutable epoch;
    uint16 public immutable storageCount;
    uint16 public immutable relayCount;

    /// A KeyTable with the negated sum of all keys.
    address private immutable negatedTotalTable;
    /// The keys of the storage nodes, then those of the relays.
    address[] private keyTables;

    /// The keys' proofs of possession are not verified here: `dasnet` does that before it prints a roster hash.
    constructor(
        bytes32 rosterHash_,
        bytes32 networkId_,
        uint32 epoch_,
        uint16 storageCount_,
        uint16 relayCount_,
        address[] memory keyTables_
    ) {
        (rosterHash, networkId, epoch) = (rosterHash_, networkId_, epoch_);
        (storageCount, relayCount, keyTables) = (storageCount_, relayCount_, keyTables_);

        bytes32 hash = sha256(abi.encodePacked("dasnet/roster/v1", networkId, epoch, storageCount, relayCount));
        bytes memory total = new bytes(Bls12381.G2_SIZE);
        for (uint256 keyIndex = 0; keyIndex < storageCount + relayCount; ++keyIndex) {
            bytes memory key = new bytes(Bls12381.G2_SIZE);
            addKey(key, keyTables_, keyIndex);
            addKey(total, keyTables_, keyIndex);
            hash = sha256(abi.encodePacked(hash, key));
        }
        require(hash == rosterHash, RosterMismatch());
        for (uint256 tableIndex = 0; tableIndex < keyTables_.length; ++tableIndex) {
            // Code that starts with STOP cannot destroy itself and be replaced.
            require(keyTables_[tableIndex].code[0] == 0, RosterMismatch());
        }
        negatedTotalTable = address(new KeyTable(Bls12381.negateG2(total)));
    }

    /// Returns the header in `commitment` if two thirds of the storage nodes and half of the relays voted for it,
    /// and reverts otherwise. A revert does not prove the commitment invalid, since a lack of gas causes one too.
    function verifyCommitment(bytes calldata commitment) external view returns (CertifiedHeader memory header) {
        require(commitment.length > HEADER_OFFSET && bytes3(commitment) == PREFIX, MalformedCommitment());
        bytes1 version = commitment[HEADER_OFFSET];
        require(version == 0x01 || version == 0x02, MalformedCommitment());
        uint256 certificateOffset = HEADER_OFFSET + (version == 0x01 ? HEADER_V1_SIZE : HEADER_V2_SIZE);
        uint256 certificateSize = SIGNERS_OFFSET + (storageCount + 7) / 8 + (relayCount + 7) / 8;
        require(commitment.length == certificateOffset + certificateSize, MalformedCommitment());
        require(commitment[certificateOffset] == CERTIFICATE_VERSION, MalformedCommitment());
        header = decodeHeader(commitment[HEADER_OFFSET:certificateOffset]);
        verifyCertificate(commitment[certificateOffset:], header.headerHash);
    }

    /// `certificate` has the size and the version of a joint certificate.
    function verifyCertificate(bytes calldata certificate, bytes32 headerHash) private view {
        uint256 relayOffset = SIGNERS_OFFSET + (storageCount + 7) / 8;
        // Most nodes sign, so the sum starts from the total and cancels the keys of the others.
        bytes memory negatedKey = new bytes(Bls12381.G2_SIZE);
        Bls12381.addG2FromCode(negatedKey, negatedTotalTable, 1);
        uint256 storageQuorum = storageCount - (storageCount + 2) / 3;
        addAbsentKeys(negatedKey, certificate[SIGNERS_OFFSET:relayOffset], 0, storageCount, storageQuorum);
        addAbsentKeys(negatedKey, certificate[relayOffset:], storageCount, relayCount, (relayCount + 1) / 2);

        bytes memory message = abi.encodePacked("dasnet/vote/v1", headerHash);
        bytes calldata signature = certificate[1:SIGNERS_OFFSET];
        require(Bls12381.verifySignature(message, signature, negatedKey), InvalidSignature());
    }

    function decodeHeader(bytes calldata body) private view returns (CertifiedHeader memory header) {
        header = CertifiedHeader({
            headerHash: sha256(abi.encodePacked("dasnet/header/v1", body)),
            epoch: uint32(bytes4(body[33:37])),
            height: uint64(bytes8(body[37:45])),
            blockLength: uint32(bytes4(body[45:49])),
            rowRoot: bytes32(body[49:81]),
            columnRoot: bytes32(body[81:113]),
            payloadFormat: 0
        });
        require(bytes32(body[1:33]) == networkId, WrongNetwork(bytes32(body[1:33])));
        require(header.epoch == epoch, WrongEpoch(header.epoch));
        require(header.blockLength >= 1 && header.blockLength <= MAX_BLOCK_LENGTH, MalformedCommitment());
        if (body.length == HEADER_V2_SIZE) {
            // This contract's roster is that of a root epoch, which has no link.
            require(bytes32(body[113:145]) == 0, WrongLink(bytes32(body[113:145])));
            header.payloadFormat = uint8(body[155]);
        }
    }

    /// Adds to `sum` the key of each of a role's nodes that the bitmap `signers` omits, and checks the role's quorum.
    function addAbsentKeys(
        bytes memory sum,
        bytes calldata signers,
        uint256 firstKeyIndex,
        uint256 nodeCount,
        uint256 quorum
    ) private view {
        address[] memory tables = keyTables;
        uint256 signerCount = nodeCount;
        uint256 lastByteMask = 0xff >> (8 * signers.length - nodeCount);
        require(uint8(signers[signers.length - 1]) <= lastByteMask, MalformedCommitment());
        unchecked {
            for (uint256 offset = 0; offset < signers.length; ++offset) {
                uint256 absentBits = uint8(signers[offset]) ^ (offset + 1 < signers.length ? 0xff : lastByteMask);
                for (; absentBits != 0; absentBits &= absentBits - 1) {
                    uint256 lowestBit = absentBits & (0 - absentBits);
                    addKey(sum, tables, firstKeyIndex + 8 * offset + uint8(BIT_INDEX_BY_RESIDUE[lowestBit % 11]));
                    --signerCount;
                }
            }
        }
        require(signerCount >= quorum, TooFewSigners(signerCount, quorum));
    }

    function addKey(bytes memory sum, address[] memory tables, uint256 keyIndex) private view {
        unchecked {
            uint256 codeOffset = 1 + keyIndex % KEYS_PER_TABLE * Bls12381.G2_SIZE;
            Bls12381.addG2FromCode(sum, tables[keyIndex / KEYS_PER_TABLE], codeOffset);
        }
    }
}
