#pragma once

#include "fragments/laggards.h"
#include "objects/layout.h"
#include "objects/site.h"

namespace tidecp::objects {

// The part of a range that lies in one chunk.
struct Piece {
  Slice slice;
  uint32_t point = 0;
  NodeId holder = 0;
  char* into = nullptr;
  bool is_read = false;
};

// Reads objects from their holders. Use it under the node's lock. Its calls throw kUnavailable if
// too few holders answer, and kGone if too few have their chunks.
class Reader {
 public:
  explicit Reader(const Site& site)
      : site_(site), rpc_(site.rpc), laggards_(rpc_, std::bind_front(&Site::is_away, &site)) {}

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
  void fetch_directly(const Receipt& receipt, std::span<Piece> pieces);
  void share_decoding(const Receipt& receipt, std::span<Piece> pieces);
  void decode_the_rest(const Receipt& receipt, std::span<Piece> pieces);

  const Site& site_;
  net::Rpc& rpc_;
  fragments::Laggards laggards_;
};

}  // namespace tidecp::objects
