package protoconv

import (
	"fmt"
	"iter"
	"reflect"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"
)

// ToMessage copies the struct value into the empty message and returns it. It
// serves the calls whose rate does not justify a conversion per field: each Go
// field goes to the message field named by its JSON tag, without a "_base64"
// suffix. It panics if message lacks that field.
func ToMessage[Message proto.Message](value any, message Message) Message {
	copyToMessage(reflect.ValueOf(value), message.ProtoReflect())
	return message
}

// FromMessage is the inverse of ToMessage. A list without items is nil if its JSON tag has omitempty.
func FromMessage[Value any](message proto.Message) Value {
	var value Value
	copyFromMessage(message.ProtoReflect(), reflect.ValueOf(&value).Elem())
	return value
}

type fieldPair struct {
	value      reflect.Value
	descriptor protoreflect.FieldDescriptor
	omitsEmpty bool
}

// fieldMapping is a fieldPair without its value, and the index of that in its struct.
type fieldMapping struct {
	fieldPair
	index []int
}

type mappingKey struct {
	structType reflect.Type
	descriptor protoreflect.MessageDescriptor
}

// fieldMappings has a []fieldMapping per mappingKey. Finding them takes longer than copying the fields.
var fieldMappings sync.Map

func mapFields(key mappingKey) []fieldMapping {
	if cached, isCached := fieldMappings.Load(key); isCached {
		return cached.([]fieldMapping)
	}
	var mappings []fieldMapping
	for _, field := range reflect.VisibleFields(key.structType) {
		if field.Anonymous {
			continue
		}
		name, options, _ := strings.Cut(field.Tag.Get("json"), ",")
		descriptor := key.descriptor.Fields().ByName(protoreflect.Name(strings.TrimSuffix(name, "_base64")))
		if descriptor == nil {
			panic(fmt.Sprintf("message %s has no field %q for %s.%s", key.descriptor.Name(), name, key.structType, field.Name))
		}
		mappings = append(mappings, fieldMapping{fieldPair{descriptor: descriptor, omitsEmpty: options != ""}, field.Index})
	}
	fieldMappings.Store(key, mappings)
	return mappings
}

func pairFields(value reflect.Value, message protoreflect.Message) iter.Seq[fieldPair] {
	return func(yield func(fieldPair) bool) {
		for _, mapping := range mapFields(mappingKey{value.Type(), message.Descriptor()}) {
			mapping.value = value.FieldByIndex(mapping.index)
			if !yield(mapping.fieldPair) {
				return
			}
		}
	}
}

func copyToMessage(value reflect.Value, message protoreflect.Message) {
	for field := range pairFields(value, message) {
		switch {
		case field.value.IsZero():
		case field.descriptor.IsList():
			list := message.Mutable(field.descriptor).List()
			for _, item := range field.value.Seq2() {
				list.Append(toValue(item, list.NewElement()))
			}
		case field.descriptor.IsMap():
			entries := message.Mutable(field.descriptor).Map()
			for key, item := range field.value.Seq2() {
				entries.Set(protoreflect.ValueOfString(key.String()).MapKey(), toValue(item, entries.NewValue()))
			}
		default:
			message.Set(field.descriptor, toValue(field.value, message.NewField(field.descriptor)))
		}
	}
}

// toValue converts value to the type of the new, empty value target.
func toValue(value reflect.Value, target protoreflect.Value) protoreflect.Value {
	value = reflect.Indirect(value)
	message, isMessage := target.Interface().(protoreflect.Message)
	if !isMessage {
		return protoreflect.ValueOf(value.Convert(reflect.TypeOf(target.Interface())).Interface())
	}
	switch message.Interface().(type) {
	case *timestamppb.Timestamp:
		message = timestamppb.New(value.Interface().(time.Time)).ProtoReflect()
	case *durationpb.Duration:
		message = durationpb.New(time.Duration(value.Int())).ProtoReflect()
	default:
		copyToMessage(value, message)
	}
	return protoreflect.ValueOfMessage(message)
}

func copyFromMessage(message protoreflect.Message, value reflect.Value) {
	for field := range pairFields(value, message) {
		source := message.Get(field.descriptor)
		switch {
		case !message.Has(field.descriptor) && (field.omitsEmpty || !field.descriptor.IsList()):
		case field.descriptor.IsList():
			field.value.Set(reflect.MakeSlice(field.value.Type(), source.List().Len(), source.List().Len()))
			for index := range source.List().Len() {
				copyFromValue(source.List().Get(index), field.value.Index(index))
			}
		case field.descriptor.IsMap():
			field.value.Set(reflect.MakeMap(field.value.Type()))
			for key, item := range source.Map().Range {
				target := reflect.New(field.value.Type().Elem()).Elem()
				copyFromValue(item, target)
				field.value.SetMapIndex(reflect.ValueOf(key.String()), target)
			}
		default:
			copyFromValue(source, field.value)
		}
	}
}

func copyFromValue(source protoreflect.Value, target reflect.Value) {
	if target.Kind() == reflect.Pointer {
		target.Set(reflect.New(target.Type().Elem()))
		target = target.Elem()
	}
	message, isMessage := source.Interface().(protoreflect.Message)
	if !isMessage {
		target.Set(reflect.ValueOf(source.Interface()).Convert(target.Type()))
		return
	}
	switch known := message.Interface().(type) {
	case *timestamppb.Timestamp:
		target.Set(reflect.ValueOf(known.AsTime()))
	case *durationpb.Duration:
		target.SetInt(int64(known.AsDuration()))
	default:
		copyFromMessage(message, target)
	}
}
