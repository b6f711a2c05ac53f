#pragma once

#include "fragments/laggards.h"
#include "objects/calls.h"
#include "objects/layout.h"

namespace tidecp::objects {

// Reads objects from their holders. Use it under the node's lock. Its calls throw kUnavailable if
// too few holders answer, and kGone if too few have their chunks.
class Reader {
 public:
  Reader(net::Rpc& rpc, IsAway is_away) : rpc_(rpc), laggards_(rpc, std::move(is_away)) {}

  // The ranges lie within the object. Each comes from the nodes that hold its very bytes, and is
  // decoded from k others only if one of those fails.
  std::vector<Bytes> read(const Receipt& receipt, std::span<const ByteRange> ranges);

  struct Wanted {
    Slice slice;                   // Of whole 16-bit words.
    std::vector<uint32_t> points;  // Distinct.
  };

  // Fetches each slice from k nodes, and returns its bytes at the wanted points of the code.
  std::vector<std::vector<Bytes>> rebuild(const Receipt& receipt, std::span<const Wanted> wanted);

 private:
  struct Piece;

  void fetch_directly(const Receipt& receipt, std::span<Piece> pieces);
  void decode_the_rest(const Receipt& receipt, std::span<Piece> pieces);

  net::Rpc& rpc_;
  fragments::Laggards laggards_;
};

}  // namespace tidecp::objects
