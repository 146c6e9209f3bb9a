// The allocation wrappers for protobuf 3.21. A function that only the parser calls needs none, because the
// whole parse is repeated.
#include <google/protobuf/repeated_field.h>

#include <cstdint>
#include <string>

#include "common/allocation_wrappers.h"

// Some members of these classes are not safe to repeat, so the library has its own instances of all of them:
// "_ZNK?6google8protobuf16RepeatedPtrFieldINSt7__cxx1112basic_string.*"
// "_ZNK?6google8protobuf13RepeatedFieldI.*"
template class google::protobuf::RepeatedPtrField<std::string>;
template class google::protobuf::RepeatedField<std::int32_t>;
template class google::protobuf::RepeatedField<std::uint32_t>;
template class google::protobuf::RepeatedField<std::uint64_t>;

namespace seqlink::detail {

// clang-format off
SEQLINK_WRAP_FUNCTION(bool, parse_array, (void* self, const void* data, int size), (self, data, size),
    "_ZN6google8protobuf11MessageLite14ParseFromArrayEPKvi")
SEQLINK_WRAP_FUNCTION(bool, parse_string, (void* self, const std::string& data), (self, data),
    "_ZN6google8protobuf11MessageLite15ParseFromStringERKNSt7__cxx1112basic_stringIcSt11char_traitsIcESaIcEEE")
SEQLINK_WRAP_FUNCTION(std::string, serialize_message, (const void* self), (self),
    "_ZNK6google8protobuf11MessageLite17SerializeAsStringB5cxx11Ev")
SEQLINK_WRAP_FUNCTION(void, copy_to_string_field, (void* self, const std::string& value, void* arena), (self, value, arena),
    "_ZN6google8protobuf8internal14ArenaStringPtr3SetERKNSt7__cxx1112basic_stringIcSt11char_traitsIcESaIcEEEPNS0_5ArenaE")
SEQLINK_WRAP_FUNCTION(void, move_to_string_field, (void* self, std::string* value, void* arena), (self, value, arena),
    "_ZN6google8protobuf8internal14ArenaStringPtr3SetEONSt7__cxx1112basic_stringIcSt11char_traitsIcESaIcEEEPNS0_5ArenaE")
SEQLINK_WRAP_FUNCTION(std::string*, get_mutable_string_field, (void* self, void* arena), (self, arena),
    "_ZN6google8protobuf8internal14ArenaStringPtr7MutableB5cxx11EPNS0_5ArenaE")
SEQLINK_WRAP_FUNCTION(void, merge_unknown_fields, (void* self, const std::string& fields), (self, fields),
    "_ZN6google8protobuf8internal16InternalMetadata11DoMergeFromINSt7__cxx1112basic_stringIcSt11char_traitsIcESaIcEEEEEvRKT_")
SEQLINK_WRAP_FUNCTION(void**, extend_pointer_field, (void* self, int count), (self, count),
    "_ZN6google8protobuf8internal20RepeatedPtrFieldBase14InternalExtendEi")
SEQLINK_WRAP_FUNCTION(void*, add_to_pointer_field, (void* self, void* element), (self, element),
    "_ZN6google8protobuf8internal20RepeatedPtrFieldBase18AddOutOfLineHelperEPv")
SEQLINK_WRAP_FUNCTION(void, reserve_pointer_field, (void* self, int count), (self, count),
    "_ZN6google8protobuf8internal20RepeatedPtrFieldBase7ReserveEi")
// clang-format on

}  // namespace seqlink::detail
