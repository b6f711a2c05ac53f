#pragma once

#include "objects/messages.h"
#include "objects/reader.h"
#include "objects/site.h"

namespace tidecp::objects {

// Codes the spans that this node is dealt, and sends their chunks out. It also serves the files
// that this node has offered for coding. Use it under the node's lock. It lives as long as the
// node.
class Coder {
 public:
  Coder(const Site& site, Reader& reader);

  // Any node can read the file through the result, for as long as the caller keeps the pointer.
  Source offer(const std::shared_ptr<File>& file);

  // Codes a span whose bytes are at hand, for the receipt's holders.
  Failures send(const Receipt& receipt, Span span, Bytes bytes);

 private:
  using Chunks = std::map<NodeId, std::vector<Chunk>>;

  Failures code(const CodeSpan& request);
  void put(const Receipt& receipt, Chunks chunks, Failures& failures);
  Bytes read_offered(const Source& source);
  Bytes pull(std::span<const Source> sources, const IsAway& is_away);
  Bytes read_span(const CodeSpan& request);
  Chunks rebuild_lacking(const CodeSpan& request, const Receipt& held, Failures& failures);

  const Site& site_;
  net::Rpc& rpc_;
  Env& env_;
  Reader& reader_;
  std::map<uint64_t, std::weak_ptr<File>> offers_;
};

// The bytes of a span, within its object.
ByteRange range_of(const Receipt& receipt, Span span);

}  // namespace tidecp::objects
