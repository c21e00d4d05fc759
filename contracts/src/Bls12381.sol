// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

/// BLS signatures in G1 with keys in G2, on the EIP-2537 precompiles and in their encoding.
library Bls12381 {
    /// A precompile is absent, ran out of gas, or refused a point that is not in its group.
    error PrecompileFailed(address precompile);

    uint256 internal constant G1_SIZE = 128;
    uint256 internal constant G2_SIZE = 256;

    /// The pairing check costs 102,900 gas, but consumes all that it is given if the signature is not in G1.
    /// Its limit is the larger of a constant and a share of the remaining gas, so a higher price cannot disable it.
    uint256 private constant MIN_PAIRING_GAS = 250_000;
    uint256 private constant PAIRING_GAS_DIVISOR = 16;

    address private constant MODEXP = address(0x05);
    address private constant G1_ADD = address(0x0b);
    address private constant G2_ADD = address(0x0d);
    address private constant G2_MSM = address(0x0e);
    address private constant PAIRING_CHECK = address(0x0f);
    address private constant MAP_FP_TO_G1 = address(0x10);

    uint256 private constant GROUP_ORDER = 0x73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001;
    bytes private constant FIELD_MODULUS =
        hex"1a0111ea397fe69a4b1ba7b6434bacd764774b84f38512bf6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab";
    /// (FIELD_MODULUS - 1) / 2, split after 16 bytes.
    bytes16 private constant HALF_MODULUS_HIGH = 0x0d0088f51cbff34d258dd3db21a5d66b;
    bytes32 private constant HALF_MODULUS_LOW = 0xb23ba5c279c2895fb39869507b587b120f55ffff58a9ffffdcff7fffffffd555;
    bytes private constant G2_GENERATOR = hex"00000000000000000000000000000000"
        hex"024aa2b2f08f0a91260805272dc51051c6e47ad4fa403b02b4510b647ae3d1770bac0326a805bbefd48056c8c121bdb8"
        hex"00000000000000000000000000000000"
        hex"13e02b6052719f607dacd3a088274f65596bd0d09920b61ab5da61bbdc7f5049334cf11213945d57e5ac7d055d042b7e"
        hex"00000000000000000000000000000000"
        hex"0ce5d527727d6e118cc9cdc6da2e351aadfd9baa8cbdd3a76d429a695160d12c923ac9cc3baca289e193548608b82801"
        hex"00000000000000000000000000000000"
        hex"0606c4a02ea734cc32acd2b02bc28b99cb3e287e85a763af267492ab572e99ab3f370d275cec1da1aaa9075ff05f79be";
    /// The domain separation tag, followed by its length.
    bytes private constant DST_PRIME = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_\x2b";

    /// Reports whether `signature`, two coordinates of 48 bytes, signs `message` under the negation of `negatedKey`.
    /// Refusing the identity as a signature also refuses the identity as a key.
    function verifySignature(bytes memory message, bytes calldata signature, bytes memory negatedKey)
        internal
        view
        returns (bool)
    {
        bytes memory point = bytes.concat(bytes16(0), signature[:48], bytes16(0), signature[48:]);
        if (keccak256(point) == keccak256(new bytes(G1_SIZE))) return false;
        bytes memory pairs = bytes.concat(hashToG1(message), negatedKey, point, G2_GENERATOR);
        uint256 gasLimit = gasleft() / PAIRING_GAS_DIVISOR;
        if (gasLimit < MIN_PAIRING_GAS) gasLimit = MIN_PAIRING_GAS;
        return abi.decode(callPrecompile(PAIRING_CHECK, pairs, 32, gasLimit), (bool));
    }

    /// Returns the coordinate x of a verified signature, with the bit 0x80 of its first byte set, and the bit 0x20 if y exceeds -y.
    function compressG1(bytes calldata signature) internal pure returns (bytes memory compressed) {
        (bytes16 high, bytes32 low) = (bytes16(signature[48:]), bytes32(signature[64:]));
        bool isLarger = high > HALF_MODULUS_HIGH || high == HALF_MODULUS_HIGH && low > HALF_MODULUS_LOW;
        compressed = signature[:48];
        compressed[0] |= isLarger ? bytes1(0xa0) : bytes1(0x80);
    }

    function negateG2(bytes memory point) internal view returns (bytes memory) {
        return callPrecompile(G2_MSM, abi.encodePacked(point, GROUP_ORDER - 1), G2_SIZE, gasleft());
    }

    function addG2(bytes memory left, bytes calldata right) internal view returns (bytes memory) {
        return callPrecompile(G2_ADD, bytes.concat(left, right), G2_SIZE, gasleft());
    }

    /// Adds the point at `codeOffset` in the code of `source` to `sum`, which has G2_SIZE bytes, without allocating.
    function addG2FromCode(bytes memory sum, address source, uint256 codeOffset) internal view {
        address precompile = G2_ADD;
        bool succeeded;
        assembly ("memory-safe") {
            let input := mload(0x40)
            mcopy(input, add(sum, 32), G2_SIZE)
            extcodecopy(source, add(input, G2_SIZE), codeOffset, G2_SIZE)
            succeeded := staticcall(gas(), precompile, input, mul(2, G2_SIZE), add(sum, 32), G2_SIZE)
            succeeded := and(succeeded, eq(returndatasize(), G2_SIZE))
        }
        if (!succeeded) revert PrecompileFailed(precompile);
    }

    /// The RFC 9380 suite BLS12381G1_XMD:SHA-256_SSWU_RO_.
    function hashToG1(bytes memory message) private view returns (bytes memory) {
        // expand_message_xmd (section 5.3.1) with an output of 128 bytes.
        bytes32 seed = sha256(abi.encodePacked(bytes32(0), bytes32(0), message, uint16(128), uint8(0), DST_PRIME));
        bytes32[5] memory blocks;
        for (uint8 index = 1; index < blocks.length; ++index) {
            blocks[index] = sha256(abi.encodePacked(seed ^ blocks[index - 1], index, DST_PRIME));
        }
        bytes memory points = bytes.concat(mapToG1(blocks[1], blocks[2]), mapToG1(blocks[3], blocks[4]));
        return callPrecompile(G1_ADD, points, G1_SIZE, gasleft());
    }

    /// Reduces a 64-byte integer to a field element and maps that to G1.
    function mapToG1(bytes32 high, bytes32 low) private view returns (bytes memory) {
        bytes memory lengths = abi.encode(64, 1, 64);
        bytes memory input = abi.encodePacked(lengths, high, low, uint8(1), bytes16(0), FIELD_MODULUS);
        return callPrecompile(MAP_FP_TO_G1, callPrecompile(MODEXP, input, 64, gasleft()), G1_SIZE, gasleft());
    }

    function callPrecompile(address precompile, bytes memory input, uint256 outputSize, uint256 gasLimit)
        private
        view
        returns (bytes memory)
    {
        (bool succeeded, bytes memory output) = precompile.staticcall{gas: gasLimit}(input);
        if (!succeeded || output.length != outputSize) revert PrecompileFailed(precompile);
        return output;
    }
}
