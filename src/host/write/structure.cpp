// The public calls for extents and whole structures.
#include "gracetree/structure.hpp"

#include "host/segment/attachment.hpp"
#include "host/write/shared_spans.hpp"
#include "host/write/writer.hpp"

namespace gracetree {

Draft Processor::allocate(std::size_t bytes, Structure structure) noexcept {
  return writer().allocate(bytes, structure);
}

Draft Processor::allocate_extent(std::size_t bytes, Structure structure, Backing backing) noexcept {
  return writer().allocate_extent(bytes, structure, backing);
}

Status Processor::begin_structure(const Draft& root, Structure& structure) noexcept {
  return writer().begin_structure(root, structure);
}

void host::SharedSpans::allow(const Domain& domain) {
  if (are_allowed(domain)) return;
  Attachment::of(domain).tracker.structures.allow_sharing(
      domain.region("gracetree.structures", Structures::kMoreRecords * sizeof(StructureRecord)));
}

bool host::SharedSpans::are_allowed(const Domain& domain) {
  return Attachment::of(domain).tracker.structures.allows_sharing();
}

Status host::SharedSpans::begin_structure(Processor& self, const Draft& root, Structure& structure) noexcept {
  return self.writer().begin_structure(root, structure, Spans::shared);
}

Builder::Builder(Processor& self, Structure structure) noexcept
    : self_(self), structure_(structure), status_(self.writer().begin_building(structure)) {}

Builder::~Builder() {
  if (status_ == Status::ok) self_.writer().end_building();
}

Block Builder::add(std::size_t bytes) noexcept {
  if (status_ != Status::ok) return {.status = status_};
  const Block block = keep(self_.allocate(bytes, structure_));
  if (block) self_.writer().note_built(structure_, bytes);
  return block;
}

Block Builder::add_extent(std::size_t bytes) noexcept {
  return status_ == Status::ok ? keep(self_.allocate_extent(bytes, structure_)) : Block{.status = status_};
}

Block Builder::keep(Draft draft) noexcept {
  if (!draft) return {.status = draft.status()};
  const Block block{draft.ref(), draft.data()};
  self_.writer().make_live(draft);
  return block;
}

}  // namespace gracetree
