#pragma once

#include <memory>

#include "findings/finding.h"
#include "findings/networks.h"

namespace tidecp::findings {

// Immutable bytes that many owners share, or none.
class Blob {
 public:
  Blob() = default;
  explicit Blob(BytesView bytes)
      : bytes_(bytes.empty() ? nullptr : std::make_shared<const Bytes>(bytes)) {}

  BytesView view() const { return bytes_ ? BytesView(*bytes_) : BytesView(); }
  size_t size() const { return view().size(); }
  bool empty() const { return !bytes_; }

  // Blobs with one address are copies of each other.
  const void* address() const { return bytes_.get(); }
  bool operator==(const Blob& other) const {
    return bytes_ == other.bytes_ || view() == other.view();
  }

  void write(wire::Writer& writer) const { writer.put(view()); }
  static Blob read(wire::Reader& reader) { return Blob(reader.raw(reader.count())); }

 private:
  std::shared_ptr<const Bytes> bytes_;
};

// A finding as it is sent, stored and held in memory: about a hundred bytes for a usual one.
//
// A large one is there twice. Its summary lists only the first labels, and knows the others
// roughly, so that filters may match too much but miss nothing. To let go of `whole` thus shortens
// a finding at no cost.
struct Packed {
  uint64_t id = 0;
  Version born = 0;
  Kind kind = Kind::kPortScan;
  float score = 0;
  uint64_t site = 0;  // Whose room it takes.
  Blob summary;
  Blob whole;  // Empty if the summary is all that there is.

  static Packed of(const Finding& finding);
  Finding unpack() const;

  Packed shortened() const { return {id, born, kind, score, site, summary, {}}; }

  // About what it takes in a record, and in memory. It is the same on every node.
  size_t bytes() const { return 32 + summary.size() + whole.size(); }

  // These read only what they need. A host or a port counts whether it is listed or not.
  Subject subject() const;
  bool names_any(const Networks& hosts) const;
  bool has_source_among(const Networks& hosts) const;
  bool has_destination_among(const Networks& hosts) const;
  bool has_port(Key port) const;
  std::vector<uint64_t> components() const;

  bool operator==(const Packed&) const = default;
};

}  // namespace tidecp::findings
