#pragma once

// Decoding on behalf of other readers. To decode any bytes of one chunk takes the same bytes of k
// chunks, and in a wide cluster k is hundreds. So a segment is cut into *strips*, each the same
// bytes of all its chunks. All readers ask the same node for a strip, which decodes it once and
// keeps it for a while. See journal/decoding-once.md.

#include "objects/messages.h"
#include "objects/reader.h"

namespace tidecp::objects {

// Reads what it can of the pieces from the decoders of their strips. It needs the node's lock.
void ask_decoders(const Site& site, const Receipt& receipt, std::span<Piece* const> pieces);

// One node's service. It lives as long as the node.
class Decoder {
 public:
  explicit Decoder(const Site& site);

 private:
  struct Strip {
    Time used_at;
    std::optional<std::variant<Bytes, Error>> outcome;  // Unset while it is being decoded.
  };
  using Name = std::tuple<ObjectId, uint32_t, uint32_t, uint32_t>;  // And segment, offset, bytes.

  Bytes answer(const Decode& request);
  std::shared_ptr<const Strip> find_or_decode(const Decode& request);
  Bytes decode(const Decode& request);
  size_t strips_that_fit(int copies) const;
  void make_room();
  void forget_in_time();

  const Site& site_;
  Reader
      reader_;  // Its own, so that those who are late for it are still asked by this node's reads.
  std::map<Name, std::shared_ptr<Strip>> strips_;
  const std::unique_ptr<Signal> decoded_;
  size_t decodings_ = 0;
  bool is_forgetting_ = false;
};

}  // namespace tidecp::objects
