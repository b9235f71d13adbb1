-- Where a message was before a sync of its device postponed it. A bridge goes by that.
ALTER TABLE to_device ADD COLUMN first_position INTEGER;
