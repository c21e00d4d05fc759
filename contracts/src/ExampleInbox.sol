// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {CertifiedHeader, CommitmentVerifier} from "./CommitmentVerifier.sol";

/// An inbox that accepts each certified block once. A rollup that derives its chain from the events
/// never sees an uncertified block.
contract ExampleInbox {
    error NotBatcher(address sender);
    error AlreadyAccepted(bytes32 headerHash);

    event CommitmentAccepted(bytes32 indexed headerHash, uint32 epoch, uint64 height, bytes commitment);

    CommitmentVerifier public immutable verifier;
    address public immutable batcher;
    /// The key is not the commitment, because a header has many valid certificates.
    mapping(bytes32 headerHash => bool) public isAccepted;

    constructor(CommitmentVerifier verifier_, address batcher_) {
        (verifier, batcher) = (verifier_, batcher_);
    }

    function submitCommitment(bytes calldata commitment) external {
        require(msg.sender == batcher, NotBatcher(msg.sender));
        CertifiedHeader memory header = verifier.verifyCommitment(commitment);
        require(!isAccepted[header.headerHash], AlreadyAccepted(header.headerHash));
        isAccepted[header.headerHash] = true;
        emit CommitmentAccepted(header.headerHash, header.epoch, header.height, commitment);
    }
}
