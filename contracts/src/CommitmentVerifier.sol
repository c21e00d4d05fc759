// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {Bls12381} from "./Bls12381.sol";
import {Roster, Rosters} from "./Roster.sol";

struct CertifiedHeader {
    bytes32 headerHash;
    uint32 epoch;
    uint64 height;
    uint32 blockLength;
    bytes32 rowRoot;
    bytes32 columnRoot;
    /// 0 for a raw block and in a header of version 1, and 1 for blobs.
    uint8 payloadFormat;
    /// The committed bytes of the block. A commitment of version 2 names all of them.
    uint32 rangeOffset;
    uint32 rangeLength;
}

/// Verifies dasnet's Alt-DA commitments under the roster of their epoch. It has no owner: anybody may submit the link to the next epoch.
/// docs/formats/settlement.md specifies the commitment and the roster hash, and docs/formats/epochs.md the link.
contract CommitmentVerifier {
    using Rosters for Roster;

    error MalformedCommitment();
    error MalformedLink();
    error WrongNetwork(bytes32 networkId);
    error WrongEpoch(uint32 epoch);
    error WrongLink(bytes32 linkHash);
    error WrongHeight(uint64 height);
    error WrongApprovals();
    error AdministratorsMismatch();

    event LinkAccepted(uint32 indexed epoch, bytes32 linkHash, uint64 firstHeight);

    /// One storage slot, so that a commitment costs one read.
    struct Epoch {
        /// The result of Rosters.deploy, or 0 for an unknown epoch.
        address roster;
        /// The first height of the next epoch, or 0 for the latest one.
        uint64 endHeight;
        /// The time from which `isClosed` holds, or 0 for the latest epoch.
        uint32 closeTime;
    }

    /// The type and layer bytes of a commitment. Its version follows.
    bytes2 private constant PREFIX = 0x0164;
    /// The sizes of a header of version 1 and of version 2, without the producer's signature.
    uint256 private constant HEADER_V1_SIZE = 113;
    uint256 private constant HEADER_V2_SIZE = 172;
    uint256 private constant MAX_BLOCK_LENGTH = 32 << 20;
    uint256 private constant MAX_HEIGHT = (1 << 53) - 1;
    /// In the summary of a link: the end of the fields that administrators sign, and the offsets of later ones.
    uint256 private constant PROPOSAL_SIZE = 165;
    uint256 private constant FIRST_HEIGHT_OFFSET = 263;
    uint256 private constant CERTIFICATE_OFFSET = 273;
    /// A commitment after the root epoch has a count and up to MAX_APPROVAL_COUNT approvals between its header and its certificate.
    uint256 private constant APPROVAL_SIZE = 86;
    uint256 private constant MAX_APPROVAL_COUNT = 8;

    /// It exceeds the longest notice of a link that has a working successor, 3 hours, plus a batcher's delay of 12 hours.
    uint256 public constant CLOSE_DELAY = 1 days;

    /// These four identify all that this contract trusts. Compare them with the output of `dasnet network export-roster`.
    bytes32 public immutable rosterHash;
    bytes32 public immutable administratorsHash;
    bytes32 public immutable networkId;
    uint32 public immutable epoch;

    uint32 public latestEpoch;
    bytes32 public latestAdministratorsHash;
    mapping(uint32 epoch => Epoch) private epochs;
    /// The approvals of the links that have changed the administrators.
    bytes[] private changeApprovals;

    /// The keys' proofs of possession are not verified here: `dasnet` does that before it prints a roster hash or certifies a link.
    constructor(
        bytes32 rosterHash_,
        bytes32 administratorsHash_,
        bytes32 networkId_,
        uint32 epoch_,
        uint16 storageCount,
        uint16 relayCount,
        address[] memory keyTables
    ) {
        (rosterHash, administratorsHash, networkId, epoch) = (rosterHash_, administratorsHash_, networkId_, epoch_);
        (latestEpoch, latestAdministratorsHash) = (epoch_, administratorsHash_);
        Roster memory root = Roster(0, 0, 0, storageCount, relayCount, keyTables, address(0));
        epochs[epoch_].roster = root.deploy(rosterHash_, networkId_, epoch_);
    }

    /// Returns the header in `commitment` if two thirds of the storage nodes and half of the relays of its epoch voted for it,
    /// and reverts otherwise. A revert does not prove the commitment invalid: a lack of gas, or of a link, causes one too.
    function verifyCommitment(bytes calldata commitment) external view returns (CertifiedHeader memory header) {
        require(commitment.length > 11 && bytes2(commitment) == PREFIX, MalformedCommitment());
        bool hasRange = commitment[2] == 0x03;
        require(hasRange || commitment[2] == 0x02, MalformedCommitment());
        bytes calldata rest = commitment[hasRange ? 11 : 3:];
        uint256 headerSize = rest[0] == 0x01 ? HEADER_V1_SIZE : HEADER_V2_SIZE;
        require((rest[0] == 0x01 || rest[0] == 0x02) && rest.length > headerSize, MalformedCommitment());

        header = decodeHeader(rest[:headerSize]);
        if (hasRange) {
            (header.rangeOffset, header.rangeLength) = (uint32(bytes4(commitment[3:])), uint32(bytes4(commitment[7:])));
            uint256 rangeEnd = uint256(header.rangeOffset) + header.rangeLength;
            require(header.rangeLength > 0 && rangeEnd <= header.blockLength, MalformedCommitment());
        }
        Roster memory roster = findRoster(header, headerSize == HEADER_V2_SIZE ? bytes32(rest[113:]) : bytes32(0));
        rest = rest[headerSize:];
        if (roster.linkHash != 0) {
            uint256 approvalsSize = 1 + uint8(rest[0]) * APPROVAL_SIZE;
            require(rest.length > approvalsSize && keccak256(rest[:approvalsSize]) == roster.approvalsHash, WrongApprovals());
            rest = rest[approvalsSize:];
        }
        roster.verifyCertificate(rest, abi.encodePacked("dasnet/vote/v1", header.headerHash), true);
    }

    /// Starts the epoch to which the link with `summary` leads, and ends the latest one. That epoch's `threshold` and
    /// `administratorKeys` must have approved the link, and its storage nodes certified it. The other arguments are the new roster.
    function acceptLink(
        bytes calldata summary,
        uint8 threshold,
        bytes calldata administratorKeys,
        uint16 storageCount,
        uint16 relayCount,
        address[] calldata keyTables
    ) external {
        Roster memory next = Roster(0, 0, 0, storageCount, relayCount, keyTables, address(0));
        next.approvalsHash = recordApproval(summary, verifyApproval(summary, threshold, administratorKeys));
        (next.linkHash, next.firstHeight) = verifyLink(summary);
        epochs[latestEpoch].endHeight = next.firstHeight;
        epochs[latestEpoch].closeTime = uint32(block.timestamp + CLOSE_DELAY);
        latestEpoch += 1;
        epochs[latestEpoch].roster = next.deploy(bytes32(summary[69:]), networkId, latestEpoch);
        latestAdministratorsHash = bytes32(summary[101:]);
        emit LinkAccepted(latestEpoch, next.linkHash, next.firstHeight);
    }

    /// Reports whether a commitment of `epoch_` that is first seen now must be refused, because retired keys may have made it.
    /// `verifyCommitment` does not apply this, so that a commitment that was posted in time stays valid.
    function isClosed(uint32 epoch_) external view returns (bool) {
        uint32 closeTime = epochs[epoch_].closeTime;
        return closeTime != 0 && block.timestamp >= closeTime;
    }

    /// Returns the roster of a known epoch.
    function getRoster(uint32 epoch_) public view returns (Roster memory) {
        require(epochs[epoch_].roster != address(0), WrongEpoch(epoch_));
        return Rosters.load(epochs[epoch_].roster);
    }

    function findRoster(CertifiedHeader memory header, bytes32 linkHash) private view returns (Roster memory roster) {
        roster = getRoster(header.epoch);
        require(linkHash == roster.linkHash, WrongLink(linkHash));
        uint64 endHeight = epochs[header.epoch].endHeight;
        require(header.height >= roster.firstHeight && (endHeight == 0 || header.height < endHeight), WrongHeight(header.height));
    }

    function decodeHeader(bytes calldata body) private view returns (CertifiedHeader memory header) {
        header = CertifiedHeader({
            headerHash: sha256(abi.encodePacked("dasnet/header/v1", body)),
            epoch: uint32(bytes4(body[33:37])),
            height: uint64(bytes8(body[37:45])),
            blockLength: uint32(bytes4(body[45:49])),
            rowRoot: bytes32(body[49:81]),
            columnRoot: bytes32(body[81:113]),
            payloadFormat: body.length == HEADER_V2_SIZE ? uint8(body[155]) : 0,
            rangeOffset: 0,
            rangeLength: uint32(bytes4(body[45:49]))
        });
        require(bytes32(body[1:33]) == networkId, WrongNetwork(bytes32(body[1:33])));
        require(header.blockLength >= 1 && header.blockLength <= MAX_BLOCK_LENGTH, MalformedCommitment());
    }

    /// Checks that the proposal in `summary` follows the latest epoch and has its administrators' signatures, and returns its hash.
    function verifyApproval(bytes calldata summary, uint8 threshold, bytes calldata keys)
        private
        view
        returns (bytes32 proposalHash)
    {
        require(summary.length > CERTIFICATE_OFFSET && summary[0] == 0x01, MalformedLink());
        require(bytes32(summary[1:]) == networkId, WrongNetwork(bytes32(summary[1:])));
        require(uint32(bytes4(summary[33:])) == latestEpoch + 1, WrongEpoch(uint32(bytes4(summary[33:]))));
        uint8 keyCount = uint8(keys.length / Bls12381.G2_SIZE);
        bytes32 hash = sha256(abi.encodePacked("dasnet/administrators/v1", threshold, keyCount, keys));
        require(hash == latestAdministratorsHash && threshold > 0, AdministratorsMismatch());

        uint256 signers = uint16(bytes2(summary[PROPOSAL_SIZE:]));
        require(signers >> keyCount == 0, MalformedLink());
        bytes memory sum = new bytes(Bls12381.G2_SIZE);
        uint256 signerCount = 0;
        for (; signers != 0; (signers, keys) = (signers >> 1, keys[Bls12381.G2_SIZE:])) {
            if (signers & 1 == 1) (sum, signerCount) = (Bls12381.addG2(sum, keys[:Bls12381.G2_SIZE]), signerCount + 1);
        }
        require(signerCount >= threshold, Rosters.TooFewSigners(signerCount, threshold));
        proposalHash = sha256(abi.encodePacked("dasnet/proposal/v1", summary[:PROPOSAL_SIZE]));
        bytes memory message = abi.encodePacked("dasnet/approval/v1", summary[1:37], proposalHash);
        bytes calldata signature = summary[PROPOSAL_SIZE + 2:FIRST_HEIGHT_OFFSET];
        require(Bls12381.verifySignature(message, signature, Bls12381.negateG2(sum)), Rosters.InvalidSignature());
    }

    /// Returns the hash of the approvals that each commitment of the epoch of `summary` carries.
    function recordApproval(bytes calldata summary, bytes32 proposalHash) private returns (bytes32) {
        bytes memory signature = Bls12381.compressG1(summary[PROPOSAL_SIZE + 2:FIRST_HEIGHT_OFFSET]);
        bytes memory own = bytes.concat(summary[33:37], proposalHash, summary[PROPOSAL_SIZE:PROPOSAL_SIZE + 2], signature);
        bytes memory approvals = own;
        uint8 count = 1;
        for (; count < MAX_APPROVAL_COUNT && count <= changeApprovals.length; ++count) {
            approvals = bytes.concat(changeApprovals[changeApprovals.length - count], approvals);
        }
        if (bytes32(summary[101:]) != latestAdministratorsHash) changeApprovals.push(own);
        return keccak256(abi.encodePacked(count, approvals));
    }

    /// Checks that the latest epoch's storage nodes have certified a first height for the proposal.
    function verifyLink(bytes calldata summary) private view returns (bytes32 linkHash, uint64 firstHeight) {
        Roster memory latest = getRoster(latestEpoch);
        require(bytes32(summary[37:]) == latest.linkHash, WrongLink(bytes32(summary[37:])));
        firstHeight = uint64(bytes8(summary[FIRST_HEIGHT_OFFSET:]));
        require(firstHeight > latest.firstHeight && firstHeight <= MAX_HEIGHT, WrongHeight(firstHeight));
        require(uint16(bytes2(summary[CERTIFICATE_OFFSET - 2:])) == summary.length - CERTIFICATE_OFFSET, MalformedLink());
        bytes32 approvedHash = sha256(abi.encodePacked("dasnet/approved-proposal/v1", summary[:FIRST_HEIGHT_OFFSET]));
        linkHash = sha256(abi.encodePacked("dasnet/link/v1", approvedHash, firstHeight));
        latest.verifyCertificate(summary[CERTIFICATE_OFFSET:], abi.encodePacked("dasnet/link-vote/v1", linkHash), false);
    }
}
