#pragma once

#include "objects/calls.h"
#include "objects/layout.h"

namespace tidecp::objects {

struct Get {
  static constexpr net::MessageKind kKind = 35;
  static constexpr Lane kLane = Lane::kBulk;
  static constexpr bool kRelayed = true;
  static constexpr bool kRepeatable = true;
  using Reply = std::vector<std::optional<Bytes>>;

  std::vector<Slice> fragments;
};

// Asks for some of an object's own bytes, which the receiver decodes unless it lately has.
struct Decode {
  static constexpr net::MessageKind kKind = 43;
  static constexpr Lane kLane = Lane::kBulk;
  static constexpr bool kRelayed = true;
  static constexpr bool kRepeatable = true;
  using Reply = Bytes;  // The ranges, end to end.

  Receipt receipt;
  uint32_t segment = 0;
  uint32_t offset = 0;  // The strip has these bytes of each of the segment's k chunks, end to end.
  uint32_t bytes = 0;
  std::vector<ByteRange> ranges;  // Of the strip.
};

// Asks which of some segments a node has no sound chunk of.
struct Check {
  static constexpr net::MessageKind kKind = 36;
  static constexpr Lane kLane = Lane::kBulk;
  static constexpr bool kRelayed = true;
  static constexpr bool kRepeatable = true;
  using Reply = std::vector<uint32_t>;

  Fragment fragment;
  Span span;
};

// The chunks are not durable before a Finish.
struct Put {
  static constexpr net::MessageKind kKind = 37;
  static constexpr Lane kLane = Lane::kBulk;
  static constexpr bool kRelayed = true;
  static constexpr bool kRepeatable = true;
  using Reply = bool;

  Fragment fragment;
  Era era = 0;
  std::vector<Chunk> chunks;  // Ascending.
};

// The reply lists those of the fragments that are whole and durable.
struct Finish {
  static constexpr net::MessageKind kKind = 38;
  static constexpr Lane kLane = Lane::kBulk;
  static constexpr bool kRelayed = true;
  static constexpr bool kRepeatable = true;
  using Reply = std::vector<ObjectId>;

  BootId boot = 0;
  std::vector<Fragment> fragments;
};

// Some bytes of a file that a node has offered. It is also the request for them.
struct Source {
  static constexpr net::MessageKind kKind = 39;
  static constexpr Lane kLane = Lane::kBulk;
  static constexpr bool kRelayed = true;
  static constexpr bool kRepeatable = true;
  using Reply = Bytes;

  NodeId node = 0;
  uint64_t offer = 0;
  uint64_t offset = 0;
  uint64_t bytes = 0;
};

// Has a node code a span, and send the chunks to the targets.
struct CodeSpan {
  static constexpr net::MessageKind kKind = 40;
  static constexpr Lane kLane = Lane::kBulk;
  static constexpr bool kRelayed = true;
  static constexpr bool kRepeatable = true;
  using Reply = Failures;

  Receipt receipt;  // Its holders are the targets.
  Span span;
  // The span's bytes come from offered files, or from a receipt of the same object. If that has the
  // same id, the targets get only the chunks that they lack.
  std::variant<std::vector<Source>, Receipt> from;
};

// Asks what a node still needs, before it is freed.
struct AskUse {
  static constexpr net::MessageKind kKind = 41;
  static constexpr Lane kLane = Lane::kBulk;
  static constexpr bool kRelayed = true;
  static constexpr bool kRepeatable = true;
  struct Reply {
    std::vector<ObjectId> open;  // Of those that were asked about.
    Era oldest_era = 0;          // Of any write that it is making, or may yet make.
  };

  std::vector<ObjectId> objects;
};

// A node holds fragments that it cannot delete until the oldest era is raised.
struct HasStrays {
  static constexpr net::MessageKind kKind = 42;
  static constexpr Lane kLane = Lane::kBulk;
  static constexpr bool kRelayed = true;
  using Reply = bool;
};

}  // namespace tidecp::objects
