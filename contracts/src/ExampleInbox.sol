// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {CertifiedHeader, CommitmentVerifier} from "./CommitmentVerifier.sol";

/// An inbox that accepts each certified block, or range of one, once. A rollup that derives its chain from the events
/// never sees an uncertified block, nor one that retired keys certify after their epoch has closed.
contract ExampleInbox {
    error NotBatcher(address sender);
    error EpochClosed(uint32 epoch);
    error AlreadyAccepted(bytes32 headerHash);

    event CommitmentAccepted(bytes32 indexed headerHash, uint32 epoch, uint64 height, bytes commitment);

    CommitmentVerifier public immutable verifier;
    address public immutable batcher;
    /// The key is the header hash for a whole block, and else keccak256(abi.encode(headerHash, rangeOffset, rangeLength)).
    /// It is not the commitment, because a header has many valid certificates.
    mapping(bytes32 key => bool) public isAccepted;

    constructor(CommitmentVerifier verifier_, address batcher_) {
        (verifier, batcher) = (verifier_, batcher_);
    }

    function submitCommitment(bytes calldata commitment) external {
        require(msg.sender == batcher, NotBatcher(msg.sender));
        CertifiedHeader memory header = verifier.verifyCommitment(commitment);
        require(!verifier.isClosed(header.epoch), EpochClosed(header.epoch));
        bytes32 key = header.rangeLength == header.blockLength
            ? header.headerHash
            : keccak256(abi.encode(header.headerHash, header.rangeOffset, header.rangeLength));
        require(!isAccepted[key], AlreadyAccepted(header.headerHash));
        isAccepted[key] = true;
        emit CommitmentAccepted(header.headerHash, header.epoch, header.height, commitment);
    }
}
